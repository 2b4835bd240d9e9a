meshtime_library(check mt_base nlohmann_json::nlohmann_json)

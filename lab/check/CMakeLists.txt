meshtime_library(check mt_base fmt::fmt nlohmann_json::nlohmann_json)

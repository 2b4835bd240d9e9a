meshtime_library(planning mt_base fmt::fmt nlohmann_json::nlohmann_json)

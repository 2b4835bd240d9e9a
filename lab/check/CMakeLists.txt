find_library(CSV_LIBRARY csv REQUIRED)
meshtime_library(check mt_base fmt::fmt nlohmann_json::nlohmann_json ${CSV_LIBRARY})

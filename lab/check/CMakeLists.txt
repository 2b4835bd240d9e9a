find_library(CSV_LIBRARY csv REQUIRED)
meshtime_library(check mt_base mt_draw fmt::fmt nlohmann_json::nlohmann_json ${CSV_LIBRARY})
meshtime_embed(mt_check kReportBody report_body.html)
meshtime_embed(mt_check kReportScript report.js)

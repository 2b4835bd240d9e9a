meshtime_library(inquiry
  mt_archive mt_civil mt_ipc mt_log mt_provision mt_store mt_verify mt_words nlohmann_json::nlohmann_json OpenSSL::Crypto Threads::Threads)
set(page ${CMAKE_CURRENT_SOURCE_DIR}/page)
meshtime_embed(mt_inquiry kTimelineFrame ${page}/frame.html)
meshtime_embed(mt_inquiry kTimelineScript ${page}/rows.js ${page}/summary.js ${page}/chart.js ${page}/table.js ${page}/page.js)

pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
meshtime_library(page mt_check mt_draw PkgConfig::httplib Threads::Threads)
meshtime_embed(mt_page kLiveBody live_body.html)
meshtime_embed(mt_page kLiveScript live.js)

pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
meshtime_library(web fmt::fmt PkgConfig::httplib Threads::Threads)
meshtime_embed(mt_web kSharedStyle style.css)
meshtime_embed(mt_web kSharedScript common.js)

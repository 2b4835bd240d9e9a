pkg_check_modules(mount REQUIRED IMPORTED_TARGET GLOBAL mount)
meshtime_library(os mt_base PkgConfig::mount Threads::Threads)

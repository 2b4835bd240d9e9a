pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
meshtime_library(archive mt_log mt_store PkgConfig::zstd Threads::Threads)
# GCC 12 takes the length of any two byte vectors that are ordered for one that may be negative.
target_compile_options(mt_archive PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)

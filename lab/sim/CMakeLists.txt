find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
meshtime_library(sim mt_describe mt_node mt_os mt_verify Threads::Threads)

meshtime_library(daemon mt_inquiry mt_monitor mt_node mt_provision mt_store mt_ipc spdlog::spdlog Threads::Threads)

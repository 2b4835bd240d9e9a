meshtime_library(inquiry mt_record mt_store mt_provision mt_ipc mt_civil Threads::Threads)
meshtime_embed(mt_inquiry kTimelineHead ${CMAKE_CURRENT_SOURCE_DIR}/timeline_head.html)

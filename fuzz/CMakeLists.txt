meshtime_library(fuzz mt_sim mt_liar mt_host mt_mirror mt_plan)

add_executable(fuzz-seeds EXCLUDE_FROM_ALL tools/seeds.cpp)
meshtime_configure(fuzz-seeds PRIVATE)
target_link_libraries(fuzz-seeds PRIVATE mt_fuzz)

# It links only with clang's libFuzzer: see scripts/fuzz.
add_executable(fuzzer EXCLUDE_FROM_ALL tools/fuzzer.cpp)
meshtime_configure(fuzzer PRIVATE)
target_link_libraries(fuzzer PRIVATE mt_fuzz)
target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)

add_executable(sanitized-sweep EXCLUDE_FROM_ALL tools/sweep.cpp)
meshtime_configure(sanitized-sweep PRIVATE)
target_link_libraries(sanitized-sweep PRIVATE mt_sweep)

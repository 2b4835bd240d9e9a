# Benchmarks are built only when named, as in `ninja -C build bench_now`.
function(meshtime_bench name)
  add_executable(bench_${name} EXCLUDE_FROM_ALL ${name}.cpp)
  meshtime_configure(bench_${name} PRIVATE)
  target_link_libraries(bench_${name} PRIVATE ${ARGN})
endfunction()

meshtime_bench(now meshtime::meshtime mt_ipc Threads::Threads)
meshtime_bench(calls meshtime::meshtime)
meshtime_bench(inquest mt_inquest)
meshtime_bench(grow mt_inquiry mt_world)
meshtime_bench(intake mt_gateway)
meshtime_bench(timestamps mt_host)
meshtime_bench(health mt_monitor)

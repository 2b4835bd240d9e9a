meshtime_program(meshtime-lab
  CLI11::CLI11
  mt_describe
  mt_liar
  mt_page
  mt_run
  mt_sim
)

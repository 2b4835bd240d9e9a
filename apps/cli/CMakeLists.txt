meshtime_program(meshtime
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  mt_base
  mt_client
  mt_inquiry
  mt_provision
  mt_record
  mt_utc
)
target_compile_definitions(meshtime PRIVATE MESHTIME_VERSION="${PROJECT_VERSION}")

meshtime_library(monitor mt_ipc mt_net mt_provision mt_record mt_roster mt_web nlohmann_json::nlohmann_json)
meshtime_embed(mt_monitor kMineBody mine_body.html)
meshtime_embed(mt_monitor kMineScript mine_layout.js mine_map.js mine_alarms.js mine.js)

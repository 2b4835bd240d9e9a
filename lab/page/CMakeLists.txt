meshtime_library(page mt_describe mt_draw mt_crypto mt_utc mt_web Threads::Threads)
meshtime_embed(mt_page kLiveBody live_body.html)
meshtime_embed(mt_page kLiveScript live.js)

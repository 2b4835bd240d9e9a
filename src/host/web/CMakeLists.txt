meshtime_library(web fmt::fmt)
meshtime_embed(mt_web kSharedStyle style.css)
meshtime_embed(mt_web kSharedScript common.js)

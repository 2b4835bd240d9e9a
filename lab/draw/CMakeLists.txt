meshtime_library(draw fmt::fmt)
meshtime_embed(mt_draw kSharedStyle style.css)
meshtime_embed(mt_draw kSharedScript common.js schematic.js map.js plot.js)

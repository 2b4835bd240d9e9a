meshtime_library(draw mt_web)
meshtime_embed(mt_draw kDrawingScript frames.js schematic.js map.js plot.js)

find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
meshtime_library(words mt_base ${UTF8PROC_LIBRARY})

#pragma once
#include <cstdlib>
#define T(name, value)                                                                            \
  ([] {                                                                                           \
    static const double v = std::getenv("T_" name) ? std::atof(std::getenv("T_" name)) : (value); \
    return v;                                                                                     \
  }())
#include <cstdio>
#define N(d) context_.roster().entry(d)->name.c_str()
#define DBG(...)                                                                                             \
  do {                                                                                                       \
    if (T("dbg", 0) > 0) {                                                                                   \
      char b_[300];                                                                                          \
      std::snprintf(b_, 300, __VA_ARGS__);                                                                   \
      std::fprintf(stderr, "D %.4f %s %s\n", static_cast<double>(context_.now.ns) / 1e9, N(context_.self()), \
                   b_);                                                                                      \
    }                                                                                                        \
  } while (0)

// An explanation, built as text and as JSON at once.
#pragma once

#include <fmt/format.h>

#include "exhibits.h"

namespace meshtime::cli {

struct Account {
  template <class... Values>
  void say(fmt::format_string<Values...> words, Values&&... values) {
    lines.push_back(fmt::format(words, std::forward<Values>(values)...));
  }

  std::vector<std::string> lines;
  std::vector<std::string> assumptions;
  Json terms;
  Json certificates = Json::array();
  Json fixes = Json::array();
};

/// Tells the terms of a stamp's half-width, and each part of its evidence.
Account account_of_evidence(const VerifiedRecord& record, const Exhibits& exhibits);

}  // namespace meshtime::cli

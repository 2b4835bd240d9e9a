// The parts of a half-width, by name.
#pragma once

#include <vector>

#include "common/base/answer.h"

namespace meshtime::monitor {

struct Term {
  const char* name = "";
  Nanos size = 0;
  const char* meaning = "";
};

inline std::vector<Term> list_terms(const BoundTerms& terms) {
  return {{"upstream", terms.upstream, "what the vouching neighbours claimed"},
          {"link", terms.link, "the last hop"},
          {"age", terms.age, "possible drift since the survey"},
          {"datum", terms.datum, "disagreement within the datum"},
          {"expiry", terms.expiry, "a hand-over, or widening with no lease"},
          {"cover", terms.cover, "holding true time and this clock too"}};
}

}  // namespace meshtime::monitor

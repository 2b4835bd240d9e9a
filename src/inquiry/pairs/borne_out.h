// A trail's times, as far as its neighbours' trails bear them out. verifier/pairs.py must find the same.
#pragma once

#include "inquiry/pairs/link_survey.h"

namespace meshtime::inquiry {

/// Each edge is the looser of the device's own and the best that a neighbour logged for it. If its journal
/// is forged then theirs are not, so one of the two is right. A scale that no neighbour shares is dropped.
Answer borne_out(const LoggedLinks& trail, const LinkSurvey::Lookup& lookup, const Ratings& ratings);

}  // namespace meshtime::inquiry

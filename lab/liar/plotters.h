// Liars whose clocks are honest, and who work on the group instead: its lines, votes and successors.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_usurper(const LiarSetup& setup);
std::unique_ptr<Liar> make_husher(const LiarSetup& setup);
std::unique_ptr<Liar> make_refounder(const LiarSetup& setup);
std::unique_ptr<Liar> make_dragger(const LiarSetup& setup);
std::unique_ptr<Liar> make_bender(const LiarSetup& setup);
std::unique_ptr<Liar> make_splitter(const LiarSetup& setup);
std::unique_ptr<Liar> make_misquoter(const LiarSetup& setup);
/// `tips` and `names`.
std::unique_ptr<Liar> make_tipster(const LiarSetup& setup);

}  // namespace meshtime::lab

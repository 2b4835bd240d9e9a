// Compares what people type, by Unicode's rules. Text that is not UTF-8 throws BadInput.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace meshtime {

/// The same however its accents were encoded: Unicode's NFC.
std::string composed(std::string_view text);
/// The same for any letter case, and for any way of encoding the same letters: Unicode's NFKC_Casefold.
std::string fold_case(std::string_view text);
/// Its runs of letters and its runs of digits, folded, and without accents or leading zeros.
std::vector<std::string> words_of(std::string_view text);

}  // namespace meshtime

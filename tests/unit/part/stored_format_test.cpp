// Parts on disk outlive the program that wrote them. These must stay readable; never regenerate them.
#include <gtest/gtest.h>

#include "part/file/index_page.h"
#include "part/service_key.h"
#include "support/part_model.h"
#include "support/string_file.h"
#include "support/version_one_parts.h"
#include "unit/part/column_checks.h"

namespace wintrail::part_model {
namespace {

// The merge of the two blocks of make_structured_blocks, and the second of them as build_part wrote it.
constexpr std::string_view kVersionTwoPart =
    "ASEHCSEAAAACqAGAAAECBAgQIFCAAAECBAgQIPz///8AAG1NsjRGIpe0AADH+lPGwZAhTAAiAi8GKAACAFBE3RjDrXcmAAQUBAPcbAFW8h5zdGF0"
    "dXM9/iBub3RlPSJ0cnkg/iICAG9mZnNldCD+IHRvb2sg/iBtcwIAeyItAP8JIjr+LCJ1c2VyIjp7ImlkIjoi/SJ9fQEBIAAHcP7+In19A4ABAecE"
    "AOcEAR3/AQoJYXQgV29ya2VyLnJ1bi4BAP//QVAuLi4uLgAiAQcAAQAAAABztOblSK4uGwAAAAAMIQEXZgZlVUQzBlBFNAYD3QYxFgP8PciOMvsN"
    "nMbrrNgnSTpnaBUQNUpUcFnfsfrk3qB0DrKvAF0X7slVxw79TO12hhaASknrKKqyhQYfhTL1S1A3TPvZP0PwvzF1D7e3IDoPuC9BuZakpwk5npkf"
    "utwSzUuhnRbIh6VcWgQwdsvWRLnjGAACBgICAQIFAAACRAIBACEHAyYBpQFVVVVVAwCAAAAEABAAQAAAAgAQAABzOYcxVweLvQcQADgAr8jPcxfB"
    "0ptlLudbJt791TuDEDNF+xkQ8Ng4G2QZJFq2PmDygyZPlIyDiNqiQ1re6XOXm/ekx1HuHBCaW7HDwQEAAHK/+sxTdcTFiwEDBQAS/v90cmFjZV9p"
    "ZHNpemVob3N0BUAoJwEBBAMaAQIGAjkBAAAiBxABZwEANaEFfAiBd2EFAAcHABEBZgEAAAD7v63AxKls2QQAAAAAAAAA4D8AAAAAAHBhQIsBAQAA"
    "AIsBAAEPFCEBFwEAAAACAAADAAAABtECgAiIgAiIgAiIgAhiBERABERABERABEQcxw4cOHDgwIEDBw4cOHDgwIEDAQAAAgBey69Sz2uQKwAAiwEB"
    "AAAAiwEAAALAttu227bbttu227bbttvmtu227bbttu227bbttu12VVVVFQMGABIAaG9zdC0xaG9zdC0yaG9zdC0w9BSbqOY96sQEBAcEAIMnAHN0"
    "YXR1cz0gbm90ZT0ieyJzdGF0dXMiOiwidXNlciI6eyJpZCI6IgACNgMAAiIEAAAC5AEAAQSGUuG8sbHK3AEAApBnnmeeZ55nnmSeZ55nnpvnmeeZ"
    "55nnmeeZ55nnmaeqqqoKHlZz4vOS85wEBAUAEXVzZXL/aWRub3Rlc3RhdHVzBaWcFQEBDgMaCQSAGQMEAQZt2wIBAg2HbAomkpKh7QAABgEAAAKC"
    "AQEJAAE8BQEDCAEKAP3+/nRyeSD+/v77AS4JAXv/////H+UBAIfdbl7fNUhFIbfYIW575nOXm/eUyHT18HBj6hNtLri3fWY65aIqfou6QL8+hOnE"
    "GNUyRJvavY0ZSWBtO4MQM0WGSL3IBTSyhIvsj4cyEaw94QnjdIi2pnk0NhF9PByB5SvB2z9Q8ZSzihWfKmMoj2bsS4NUFHILIb7qReKMg4jaoirt"
    "X52KhbINIzojLdP1Eo7xcYvR6XOXm/fiohzjj+vhgEwn5BEFlM7tQHn8VtZ//UX9375irZXY7eb1LdEdW17E2kzfplzTi0QP89y6yFeb1ek9vyPe"
    "KbEIytdYNmBSfaiKm2YAaBoAAAAwE/sOEQAAAAECBiIDAgUgGgwIDgDCEwAAAADjBAKxsbGxsXFsbGxsbAwNAAAAALcCAZmZmRlVVYso8zowBns6"
    "TgAQAQICABAqChGXAYoBM0ULOBRmT0cuNdgCAMhq6AcAAgEEAAAAAAAAAAABBGluZm8CAmRiAYoBiB8BAHsJ/3RlYW3/YXBpAIcBkAUBABBiLIDP"
    "uOKiJB4gqOHKMwJSAADh4VPGwZAhTAAA6+FTxsGQIUwBFwAXAHN0YXR1cz3+IG5vdGU9InRyeSD+IgIAAAHWkDKCmIbYRgAAAABRChQCALQwSQyz"
    "K1PfAAEBAQIAAgAAAQIBSfeYZ2agORgAAAAonVRrRNZZlAGle/0yHUoqngECBAAK/v9zaXplaG9zdAQgpgECAg4BAQICAQAAAMV7C5CVDGfTAAME"
    "AgEAAAABAAEAAMEFAAAAAgABBgAGAGhvc3QtMYaCrdd0kze6NQAKAQEBxAoKCAoKJhEUCwkmJwD9AYCU69wDAAIBAADwWisX////AQRpbmZvAQJk"
    "YgAAGQEAATPkDgszoWiFPhawtlWttiVSwyHLVC6Zb5kFeiOXmibLLRAhCVKQ242bKIaBu7iR4moMvHmtR9e0wxXikGEqMLBJGycpOphcqokmYIiJ"
    "+GvjGSZvpQzr72kVMiDHEjkhrW6krGmT4gREkLLNhcmBu8qUJZJTp1rijdrcG6hdVOEUFxgobFlBzNws/yP8LoVv3WLJzXS/KITRQkp4a+sHILEA"
    "P34ARi4D5Maw/SxEsqu00iStNALYHDR7KatGkevH5fox4DgD2qqIpsGG3scAAAAAAAAAAAACAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAQAAAAAA"
    "AAAAAQAAAAAAAAAAAAAAAHV5Zn2K9W2XAgRpbmZvAp8fAaIfewr/dGVhbf9pbmZvAgABAg/bEm7ufqEUAwIuKgAAAAIMAAAABgAAAADw+xCLAQEA"
    "EwAAAA0AAAD/v6jKmjr/v6jKmjoBAgECAGQAAAACAAICGgAAAAMAAADsCVgAAQJkYgn/dGVhbf9hcGkA8PsQGwAAAAMAAACMDD8BAQJkYgJkYv+/"
    "qMqaOv+/qMqaOgEIAAAAAgABywwBxQEBCQAAAAMAAACQDkABAAMAAADQDiUB93r4C6zdeKWYr3vZz7MEf6AAAABXVFBU";
constexpr std::string_view kVersionTwoInsertedPart =
    "AQQAAAAQAAAAEAAAABAAAAAQAICIAADhC3SVgBZtQQAAz2hbchUE/OUAANFoW3IVBPzlAxQEAwxLAHN0YXR1cz3+IG5vdGU9InRyeSD+IgIAb2Zm"
    "c2V0IP4gdG9vayD+IG1zAgB7InN0YXR1cyI6/iwidXNlciI6eyJpZCI6Iv0ifX0BAQAAAAJJEkkSSRJJEokqH9zgeZV9yYcNCQH/D0EAihWfKmMo"
    "j2bsS4NUFHILIb7qReKMg4jaoirtX52KhbINIzojLdP1Eo7xcYvR1ek9vyPeKbEIytdYNmBSfaiKm2YADAxXcgw9GAAroSXKsIU4wBJZ0gx56AJY"
    "Ag2XWAIscSXTUIscsBJaYg3TKAFZkg3xmAArgSXc8JAAwBJX8g0taQNaIg5L2QIskSXlkJYksBJYgg6HqQFXsg6lGQEroSXusBIssRIsAZaJqztx"
    "2mnWAwIAAgICAP7/AAEGAwQDAAEQAGhvc3RzaXpldHJhY2VfaWQAAiQAAiQCAgEBBQAAAiQBAAEGQCAMRGEcSKIsTOM8UCRNVGVdWKZtXOd9YCiO"
    "ZGkCAAAB///9/38ALC2oQjcgiZgCEAAQALY+YPKDJk+UjIOI2qJDWt7YVuGJXq0mjCgNAIgEAYsC0oZob3N0LTGFMTAwLjUNAFQyhTEwMQ0AVDCF"
    "MTAyDQAAJwAUMw0AACcAFDQNAAAnABQ1DQAAJwAUNg0AACcAFDcNAAAaABQ5DQBFMoUxMXUARTCFMTF1AEUxhTExdQAAJwAFdQAAJwAFdQAAJwAF"
    "dQAAJwAFdQAAGgAYOGgABXUARTCFMTJ1AEUxhTEydQBFMoUxMnUAACcABXUAACcABXUAACcABXUAABoABd0AABoABXUAAEEABXUARTGFMTN1AEUy"
    "hTEzdQBFMIUxM3UAACcABXUAACcABXUAABoABd0AABoABXUAAEEABXUAACcABXUAAJMBBRoAADgBCDQAFTJOAHAwhTEzNS41xboxfl543qRDAAgB"
    "AgIACB8KCmi4AWUdmwIAmx/oBwACAACghgEAAAAAAAEEaW5mbwICZGIAJ+4HAQAkCf90ZWFt/2FwaQgbpAEBAAT2afoOmtbreA8XslFjHQAAAAAM"
    "3GUwsBkyTKUJGDJ5K9tcmDhwV1Th1AO1SynhLcJoAZAbi2YvzapRBrA5AKeZgFRzWd85AAAAAAAAAAAAAQAAAAAAAAAAAAAAAINBg09lVddTAgRp"
    "bmZvAQIkCv90ZWFt/2luZm8BAgQMDHhBAjo7YwIZFQAAAAENAAAABwAAAMCaDPD7ECgBAAIBAEUAAAABAAEBHAAAAAMAAADwBU0AAQJkYgn/dGVh"
    "bf9hcGnAmgzw+xABBgAAAAEAvQYBPgEJAAAAAwAAAPsGHgAAAwAAAJkHHwHZg4MeybwmNKs9c20bJ9nWbAAAAFdUUFQ=";

// The merge of make_rare_key_rows.
constexpr std::string_view kRareKeyPart =
    "AAAAAHOWqsOIGD0kAABf2n7KoPKqXwAAYdp+yqDyql8BAgACAAAAAAEBAE9vZPWllgmvAAAAALyWqsOIGD0kAAABAQABAAAAAZnS5PgjX3/DAAAA"
    "9Kd5ZyW00ocBAQAFLqEqt6/kgAEBAgAEaG9zdAMgAQABAQEAAQGAIAAAAHeawSgrxxvEAAABAQAAAAEAAQABBgAGAGhvc3QtMOvygGsa3dqPAAAA"
    "AM6WqsOIGD0kAAD62n7KoPKqXwAADMV+yqDyql8BAgACAAAAAAEBADJwZPWllgmvAAAAABuJqsOIGD0kAAABAQABAAAAASbN5PgjX3/DAAAAL7h5"
    "ZyW00ocBAQDgMaEqt6/kgAEBAgAEaG9zdAMgAQABAQEAAQGAIAAAAJiFwSgrxxvEAAABAQAAAAEAAQABBgAGAGhvc3QtMETtgGsa3dqPAAAAAKWJ"
    "qsOIGD0kAAChxX7KoPKqXwAAq8V+yqDyql8BAgACAAAAAAEBAJlwZPWllgmvAAAAAPaJqsOIGD0kAAABAQABAAAAAcPN5PgjX3/DAAAAgrh5ZyW0"
    "0ocBAQBbMaEqt6/kgAEBAgAEaG9zdAMgAQABAQEAAQGAIAAAAD2FwSgrxxvEAAABAQAAAAEAAQABBgAGAGhvc3QtMCHsgGsa3dqPAQAAADXGgEPg"
    "4o23AABMxH7KoPKqXwAAVsR+yqDyql8CAgM4CwAAAGJ1aWxkX/4BgAABAAG/////////////////////////////////////////////////B81g"
    "NQ5nKpvZAAAAAKUWAEdd1+bunVo1AAirERAiM0RVZneImaoCFCU2R1hpeoucBBYnOElaa3yNngYYKTpLXG1+j6AIGis8TV5vgJGiChwtPk9gcYKT"
    "pAweL0BRYnOElaYNHzBBUmN0hZanDiAxQlNkdYaXqA8hMkNUZXaHmKkAEiM0RVZneImaARMkNUZXaHmKmwMVJjdIWWp7jJ0FFyg5SltsfY6fBxkq"
    "O0xdbn+QoQkbLD1OX3CBkqMLHS4/UGFyg5SlBAIHAKPRCNoBAQABIQIcFgAAAAAAAAAAAAAGBmaFAgIAAAAAAAAAAEDEhAUAAAAAAAAAABIoTgAA"
    "AAAAAAAAAAEAIQcFBSIC3wQDAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAGKqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqquqoqqqqqqqqqqqqqqqqqqqq"
    "qqqqqqqqqqoqlwGuAsUDboC1r8VHD1kAAABqu3lnJbTShwEAAAid18AyF0/WrAKsAa0BAroQAugBKLUv/WA6B/UGAKILGxSwJ8MBC0U3hNHU4JyU"
    "UqaUkszgcgOCwUDRiPx2S65iRSPy2y05ihWNyG+35CZWNCK/3ZKTWNGI/HZL7rGiEfntlpxjRSPy2y25xopG5LdbcowVjchvt+QWK4iiEfntllzE"
    "CgJDQgDBwTAABICpqEC21jtw08wYEL7qA/DAQIr9ACYKJYquMJg5H8lEoUTRFQYz5yOZKJQousJg5nwkE4USRVcYzJyPZKJQougKg5nzkUwUGjE1"
    "Z8J4JEOFEw0eMJg5H8lEoUTRlRIz56VbBUhGrhn6uDBiwyG3FK0BACEHDgYGBgAAMCGWAkdJkmBnSZJgJUmClSQJVpIkWEmSYCVJgpUkCVaSJFhJ"
    "kmAXASIBAAAAAAAAAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAIERKrrAEAAAADAQeA8RhLQgFVeJzNfQgAFQEBAxQAAAJViIgkVQABAAAB8E8eFQQA"
    "VABub25ldHJ1ZXRydWVub25lbm9uZW5vbmVub25ldHJ1ZXRydWVub25lbm9uZW5vbmVub25ldHJ1ZXRydWV0cnVlbm9uZW5vbmV0cnVlbm9uZXRy"
    "dWV0Bpv0cuW6+gAArAIBAAAArAIAAAAAAnVfrAIBIQcFRRID6APvvXd3d3d3d1dVVVVVVVVVVVVVVQUAAAAAAAAAAAAAAAAAAAAAAAAAAAAAALBt"
    "27Zt27Zt27Zt27Zt27ZtrwH6AcUCxAQAEJQBkUITBBVGlwmaTB4BEBJBFJaREJvhJBFCIBeiJJ0TMJSDNBwEQBSERJwVUJWlVB9GYBnmdJOXcJ5I"
    "hBoJkBbJpJKaoJ9rtB1MwBst1Jke4JgP9BgBAAEYEUARmCEBIZkxQjEbQQRBHVFGUZ9hCXGScUyBFpEAkRqhRKGesQnBk8FO0RnhBOEf8UoClRIB"
    "EpwiSDIUQgBCHFJIYpRyAXKdgkqSF6IEshGyTsKb0gnilvJEAxITABMeI0wzmkMJU5djRnMVgwSTE6NCs5HDAdOQ40DzEAQAFBAkQDSQRAFUkWRC"
    "dBOEBJQVpEa0l8QJ1JrkTPQeFQAlEjVERZZVCWWbdU6VEaUEtRfFStWd9QEGlBZIJhxGAFYUZkh2nJYBppW2SsYf5gT2GQdOJ5M3CUeeZ0R3GpcA"
    "pxa3TNeS5wn3nxhGKB1IBFgbeEKImagBuJjYQOgYCQAZGDlASZhpAXmZmUKpG8kE2R35RgqfKglKklpMehaaAKoaykTanvoJG5MrTksZawR7H5tK"
    "u5XbAeucDEgsFEwAXBx8SJyUvAHMnexKDRctBE0RXU59m50JvZbdRP0SHgAuHk5MbpqOCa6XzkbuFQ8ELxNPQm+RjwGvkM9A7xABABAgEAEEFGCQ"
    "ARgQoJEBLBTgExFAECEVEWQUYZcRmBChmhHMFOEeIQEQMhIhRRRyliGZELKbIe0UAxExQhBDFzGmFIOdMRsQ05QxjxQUHEEEEGQUQYgUpJxBHRD0"
    "lVGhFDUfUUYQhRlR6hTVk1IQaXGGpTSICAC9AQEBAxQGKAxQGKAwQGGAwgCFAQoDFAAAIQcDEgKpAtDdnYOguzsHQXd3DoLu7hwE3d05CLq7cxB0"
    "d+cg6O7OQdDdnYMAAQAAAfzPf/7Pwz95/uc//+fhnzz/85//8/BPHgIEAAgAdHJ1ZW5vbmUAAc5zn+dtnsdynvs8b/M8lvPc53mb57EAh1tR8ULe"
    "zcMAAKwCAQAAAKwCAAEiAwAHgPEYAAADBgASAGhvc3QtMGhvc3QtMWhvc3QtMtddhk3A04zWzwEBbvQOKwQEBAAKDAoKEwwSCwsgHgD2oAqAlOvc"
    "AwABAQABAKABBGluZm8BAWEAFgBPgCClATIAFRNiMgAvygIyABUTYzIA8ArvAw0MCgpDD9ICCwvdAniuBZIBNACqnQIBgwAMmQCQZACrAgsBAKwC"
    "qzgvUekeX0fYAs0HYQoKRMRxZS1BIIbGqorNimozkCAmCY21lS1bNNQUhSeQYYqkVMPUpmBPU+TMrK1IJciAzVIQ1TSDGUAxKZASUWpRhlJVBbGI"
    "2BVPklIR1RCSXBLIXQwmA6FqlMwZLG4dU6qlJEdKSqiUqg0AAAAAADtlBw2VwTq6RuuenC/rakHNtQ3xc8fuRD00A2TDTblZ/YyW2ex6lqdnOd6v"
    "mb0KJ9n+XocLbdHu5mM+wc/Jwr2oo/eMLu0Jv8Qn9aQdFaNsv4/VwTR79vX4W8MTe+evo3Pz0k/klhvJK38yHsnRtf5mzUzfvxN5dR+gWfAuR8Pi"
    "GsaD+L/NthG/CGfgsJjsY+8db4H5N29X+48/5W90DX+luTqr1/+9nC07Z/WNl/O4DsbfCFlis+Rnz4sNMAum3hAeUL9mXKy6Gbv7/uxpvxNj8Awu"
    "5EUxfAbbzBt3d+JcbPQJtNh36Knb0Vtm3S3zW735d9Bjmd0jYLPt+aGxKybZV1vT23aa7JsNfxePxCJdv2tms3yepXnVx+Gyml9T4gqNnaf+I5bb"
    "f181f2TQDbjxOFiWx+AZrP/7ZMz2ZzUX/8ZKmRGLcBUs0+F8Eafb2Blh82ijD9C1PrEm8s8cpn9uFe7HpXO0Vs+yHkIfczd/gy0931boVl7vb3k9"
    "/extMvv25CheT9/1hV+0qfVI3+GY2AcTY9v89kky8CbsaRkJc3Q2jLNptf6m7kDaVwN5jK/qQ7dTp9zG2lb/a1If4Bn/1s/Zc5xcB3I5D+Lxd39G"
    "9kqZxFvxrC3KP3DYxsoEmJDT4t5M1Fd5Kxf/m9ukI23xbt8JcZq+8VWYPmPuaG/J3fOL7/uGGzqb/tV/0VmwFVb8DhtF23jVfvUp+He3+GDaDdNo"
    "Py/etblPD88YurcCFA+ms9LcAyQAAe5VqQfgDuVV9AAAAAAAAAAAAPwBAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAACAAAAAAAAAAAA"
    "AAADAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAFAAAAAAAAAAAAAAAGAAAAAAAAAAAAAAAHAAAAAAAAAAAAAAAIAAAAAAAAAAAAAAAJAAAAAAAAAAAA"
    "AAAKAAAAAAAAAAAAAAALAAAAAAAAAAAAAAAMAAAAAAAAAAAAAAANAAAAAAAAAAAAAAAOAAAAAAAAAAAAAAAPAAAAAAAAAAAAAAAQAAAAAAAAAAAA"
    "AAARAAAAAAAAAAAAAAASAAAAAAAAAAAAAAATAAAAAAAAAAAAAAAUAAAAAAAAAAAAAAAVAAAAAAAAAAAAAAAWAAAAAAAAAAAAAAAXAAAAAAAAAAAA"
    "AAAYAAAAAAAAAAAAAAAZAAAAAAAAAAAAAAAaAAAAAAAAAAAAAAAbAAAAAAAAAAAAAAAcAAAAAAAAAAAAAAAdAAAAAAAAAAAAAAAeAAAAAAAAAAAA"
    "AAAfAAAAAAAAAAAAAAAgAAAAAAAAAAAAAAAhAAAAAAAAAAAAAAAiAAAAAAAAAAAAAAAjAAAAAAAAAAAAAAAkAAAAAAAAAAAAAAAlAAAAAAAAAAAA"
    "AAAmAAAAAAAAAAAAAAAnAAAAAAAAAAAAAAAoAAAAAAAAAAAAAAApAAAAAAAAAAAAAAAqAAAAAAAAAAAAAAArAAAAAAAAAAAAAAAsAAAAAAAAAAAA"
    "AAAtAAAAAAAAAAAAAAAuAAAAAAAAAAAAAAAvAAAAAAAAAAAAAAAwAAAAAAAAAAAAAAAxAAAAAAAAAAAAAAAyAAAAAAAAAAAAAAAzAAAAAAAAAAAA"
    "AAA0AAAAAAAAAAAAAAA1AAAAAAAAAAAAAAA2AAAAAAAAAAAAAAA3AAAAAAAAAAAAAAA4AAAAAAAAAAAAAAA5AAAAAAAAAAAAAAA6AAAAAAAAAAAA"
    "AAA7AAAAAAAAAAAAAAA8AAAAAAAAAAAAAAA9AAAAAAAAAAAAAAA+AAAAAAAAAAAAAAA/AAAAAAAAAAAAAABAAAAAAAAAAAAAAABBAAAAAAAAAAAA"
    "AABCAAAAAAAAAAAAAABDAAAAAAAAAAAAAABEAAAAAAAAAAAAAABFAAAAAAAAAAAAAABGAAAAAAAAAAAAAABHAAAAAAAAAAAAAABIAAAAAAAAAAAA"
    "AABJAAAAAAAAAAAAAABKAAAAAAAAAAAAAABLAAAAAAAAAAAAAABMAAAAAAAAAAAAAABNAAAAAAAAAAAAAABOAAAAAAAAAAAAAABPAAAAAAAAAAAA"
    "AABQAAAAAAAAAAAAAABRAAAAAAAAAAAAAABSAAAAAAAAAAAAAABTAAAAAAAAAAAAAABUAAAAAAAAAAAAAABVAAAAAAAAAAAAAABWAAAAAAAAAAAA"
    "AABXAAAAAAAAAAAAAABYAAAAAAAAAAAAAABZAAAAAAAAAAAAAABaAAAAAAAAAAAAAABbAAAAAAAAAAAAAABcAAAAAAAAAAAAAABdAAAAAAAAAAAA"
    "AABeAAAAAAAAAAAAAABfAAAAAAAAAAAAAABgAAAAAAAAAAAAAABhAAAAAAAAAAAAAABiAAAAAAAAAAAAAABjAAAAAAAAAAAAAABkAAAAAAAAAAAA"
    "AABlAAAAAAAAAAAAAABmAAAAAAAAAAAAAABnAAAAAAAAAAAAAABoAAAAAAAAAAAAAABpAAAAAAAAAAAAAABqAAAAAAAAAAAAAABrAAAAAAAAAAAA"
    "AABsAAAAAAAAAAAAAABtAAAAAAAAAAAAAABuAAAAAAAAAAAAAABvAAAAAAAAAAAAAABwAAAAAAAAAAAAAABxAAAAAAAAAAAAAAByAAAAAAAAAAAA"
    "AABzAAAAAAAAAAAAAAB0AAAAAAAAAAAAAAB1AAAAAAAAAAAAAAB2AAAAAAAAAAAAAAB3AAAAAAAAAAAAAAB4AAAAAAAAAAAAAAB5AAAAAAAAAAAA"
    "AAB6AAAAAAAAAAAAAAB7AAAAAAAAAAAAAAB8AAAAAAAAAAAAAAB9AAAAAAAAAAAAAAB+AAAAAAAAAAAAAAB/AAAAAAAAAAAAAACAAAAAAAAAAAAA"
    "AACBAAAAAAAAAAAAAACCAAAAAAAAAAAAAACDAAAAAAAAAAAAAACEAAAAAAAAAAAAAACFAAAAAAAAAAAAAACGAAAAAAAAAAAAAACHAAAAAAAAAAAA"
    "AACIAAAAAAAAAAAAAACJAAAAAAAAAAAAAACKAAAAAAAAAAAAAACLAAAAAAAAAAAAAACMAAAAAAAAAAAAAACNAAAAAAAAAAAAAACOAAAAAAAAAAAA"
    "AACPAAAAAAAAAAAAAACQAAAAAAAAAAAAAACRAAAAAAAAAAAAAACSAAAAAAAAAAAAAACTAAAAAAAAAAAAAACUAAAAAAAAAAAAAACVAAAAAAAAAAAA"
    "AACWAAAAAAAAAAAAAACXAAAAAAAAAAAAAACYAAAAAAAAAAAAAACZAAAAAAAAAAAAAACaAAAAAAAAAAAAAACbAAAAAAAAAAAAAACcAAAAAAAAAAAA"
    "AACdAAAAAAAAAAAAAACeAAAAAAAAAAAAAACfAAAAAAAAAAAAAACgAAAAAAAAAAAAAAChAAAAAAAAAAAAAACiAAAAAAAAAAAAAACjAAAAAAAAAAAA"
    "AACkAAAAAAAAAAAAAAClAAAAAAAAAAAAAACmAAAAAAAAAAAAAACnAAAAAAAAAAAAAACoAAAAAAAAAAAAAACpAAAAAAAAAAAAAACqAAAAAAAAAAAA"
    "AACrAAAAAAAAAAAAAACsAAAAAAAAAAAAAACtAAAAAAAAAAAAAACuAAAAAAAAAAAAAACvAAAAAAAAAAAAAACwAAAAAAAAAAAAAACxAAAAAAAAAAAA"
    "AACyAAAAAAAAAAAAAACzAAAAAAAAAAAAAAC0AAAAAAAAAAAAAAC1AAAAAAAAAAAAAAC2AAAAAAAAAAAAAAC3AAAAAAAAAAAAAAC4AAAAAAAAAAAA"
    "AAC5AAAAAAAAAAAAAAC6AAAAAAAAAAAAAAC7AAAAAAAAAAAAAAC8AAAAAAAAAAAAAAC9AAAAAAAAAAAAAAC+AAAAAAAAAAAAAAC/AAAAAAAAAAAA"
    "AADAAAAAAAAAAAAAAADBAAAAAAAAAAAAAADCAAAAAAAAAAAAAADDAAAAAAAAAAAAAADEAAAAAAAAAAAAAADFAAAAAAAAAAAAAADGAAAAAAAAAAAA"
    "AADHAAAAAAAAAAAAAADIAAAAAAAAAAAAAADJAAAAAAAAAAAAAADKAAAAAAAAAAAAAADLAAAAAAAAAAAAAADMAAAAAAAAAAAAAADNAAAAAAAAAAAA"
    "AADOAAAAAAAAAAAAAADPAAAAAAAAAAAAAADQAAAAAAAAAAAAAADRAAAAAAAAAAAAAADSAAAAAAAAAAAAAADTAAAAAAAAAAAAAADUAAAAAAAAAAAA"
    "AADVAAAAAAAAAAAAAADWAAAAAAAAAAAAAADXAAAAAAAAAAAAAADYAAAAAAAAAAAAAADZAAAAAAAAAAAAAADaAAAAAAAAAAAAAADbAAAAAAAAAAAA"
    "AADcAAAAAAAAAAAAAADdAAAAAAAAAAAAAADeAAAAAAAAAAAAAADfAAAAAAAAAAAAAADgAAAAAAAAAAAAAADhAAAAAAAAAAAAAADiAAAAAAAAAAAA"
    "AADjAAAAAAAAAAAAAADkAAAAAAAAAAAAAADlAAAAAAAAAAAAAADmAAAAAAAAAAAAAADnAAAAAAAAAAAAAADoAAAAAAAAAAAAAADpAAAAAAAAAAAA"
    "AADqAAAAAAAAAAAAAADrAAAAAAAAAAAAAADsAAAAAAAAAAAAAADtAAAAAAAAAAAAAADuAAAAAAAAAAAAAADvAAAAAAAAAAAAAADwAAAAAAAAAAAA"
    "AADxAAAAAAAAAAAAAADyAAAAAAAAAAAAAADzAAAAAAAAAAAAAAD0AAAAAAAAAAAAAAD1AAAAAAAAAAAAAAD2AAAAAAAAAAAAAAD3AAAAAAAAAAAA"
    "AAD4AAAAAAAAAAAAAAD5AAAAAAAAAAAAAAD6AAAAAAAAAAAAAAD7AAAAgiVuJJsg7dABBGluZm8CAIFgAqsCxrMTET7G5HwCFhIAAAABCwAAAAUA"
    "AAAA1gSsYgEAAQA+AAAAAQAEARAAAAADAAAAkhJ6AAQBYQFkANYEAQoAAAAEAAECA4wTAbcFAQoAAAAEAAAAwxjjFwAAAwAAAKYwFQG0qKOhgBmD"
    "lE6PVtWu0Y9sYgAAAFdUUFQ=";

Rows make_wide_block() {
  Rows rows;
  for (int64_t index = 0; index < 26; ++index) {
    OwnedRow& row = rows.emplace_back(OwnedRow{index, "api", "info", "event"});
    for (int key = 0; key < 40; ++key) {
      row.fields.push_back({fmt::format("k{}", key % 4), key % 4 == 0 ? fmt::format("-{}.5", index % 7) : "value"});
    }
    row.fields.push_back({"long", std::string(index == 3 ? 70 : index % 2, 'x') + std::to_string(index)});
  }
  return rows;
}

std::vector<Rows> make_stored_blocks() {
  std::vector<Rows> blocks(2);
  for (int64_t index = 0; index < 320; ++index) {
    const uint64_t bits = (index + 1) * uint64_t{0x9e3779b97f4a7c15};
    OwnedRow row{index * index * 1000, index % 9 == 0 ? "api" : "db", index % 40 == 0 ? "error" : "info"};
    row.message = index % 32 == 0 ? fmt::format("timeout of request {:016x} in worker_{:04}", bits, index)
                                  : fmt::format("offset {} took {:02} ms", 10 * index, bits >> (56 + (index % 8)));
    row.fields.push_back({"host", fmt::format("host-{}", index % 3)});
    if (index % 50 == 0) row.fields.push_back({"span\xffid", fmt::format("{}", bits), FieldType::kJson});
    for (int frame = 0; frame < 24 && index % 100 == 1; ++frame) {
      row.message += fmt::format("\n\tat Worker.run(Worker.java:{})", (index + frame) % 7);
    }
    blocks[index / 160].push_back(std::move(row));
  }
  return blocks;
}

// They have a message table, decimal and hex columns, further lines, a tenant, and a late row.
std::vector<Rows> make_structured_blocks() {
  std::vector<Rows> blocks(2);
  for (int64_t index = 0; index < 140; ++index) {
    const uint64_t bits = (index + 1) * uint64_t{0x9e3779b97f4a7c15};
    OwnedRow row{index == 70 ? -1'000'000'000'000 : index * 1000,
                 index % 9 == 0 ? make_service_key("team", "api") : "db", "info"};
    row.message = index % 3 == 0
                      ? fmt::format(R"({{"status":{},"user":{{"id":"{:x}"}}}})", 200 + (index % 2), bits >> 24)
                  : index % 3 == 1 ? fmt::format(R"(status={} note="try {}")", 500 + (index % 4), index)
                                   : fmt::format("offset {} took {:02} ms", 10 * index, bits >> 58);
    if (index == 8) row.message += "\n\tat Worker.run" + std::string(600, '.');
    row.fields = {{std::string(kStreamLabelPrefix) + "host", fmt::format("host-{}", index % 3)},
                  {"size", fmt::format("{}.5", index), FieldType::kJson}};
    if (index % 20 == 0) row.fields.push_back({"trace_id", fmt::format("{:016x}", bits)});
    blocks[index / 100].push_back(std::move(row));
  }
  return blocks;
}

TEST(StoredFormat, InsertedPartOfVersionOneIsReadable) {
  EXPECT_TRUE(OpenPart(decode_base64(kVersionOneInsertedPart)).read_all_rows() ==
              compute_expected_rows(std::span<const Rows>(make_stored_blocks()).subspan(1)));
}

TEST(StoredFormat, WidePartsOfVersionOneAreReadable) {
  for (const std::string_view text : {kVersionOneWidePart, kVersionOneMergedWidePart}) {
    EXPECT_TRUE(OpenPart(decode_base64(text)).read_all_rows() ==
                compute_expected_rows(std::vector<Rows>(1, make_wide_block())));
  }
}

TEST(StoredFormat, VersionOneIsReadable) {
  const SharedBytes bytes = decode_base64(kVersionOnePart);
  OpenPart part(bytes);
  EXPECT_TRUE(part.read_all_rows() == compute_expected_rows(make_stored_blocks()));
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("9e3779b97f4a7c15 worker_0032")}).size(), 1);
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("worker_0033")}).size(), 0);
  const std::vector<BlockKeys> blocks = read_batch_keys(*make_part_input(bytes), 1, INT64_MAX);
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].insert_time_ns, 6);
  EXPECT_EQ(blocks[0].keys, (std::vector<BatchKey>{{6, 0, 0}}));
}

TEST(StoredFormat, VersionOneIsRewrittenByAMerge) {
  const SharedBytes bytes = decode_base64(kVersionOnePart);
  const BuiltPart merged = merge_in_memory(std::vector{BuiltPart{{}, bytes}});
  EXPECT_EQ(merged.summary.format_version, kMaxPartFormatVersion);
  OpenPart part(merged.bytes);
  EXPECT_TRUE(part.read_all_rows() == compute_expected_rows(make_stored_blocks()));
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("9e3779b97f4a7c15 worker_0032")}).size(), 1);
  const RequiredField absent_field{compute_name_code("host"), "host-3"};
  EXPECT_TRUE(part.reader.find_granules({.required_fields = {&absent_field, 1}}).empty());
}

TEST(StoredFormat, VersionOneMergesWithNewerPartsInEveryOrder) {
  for (size_t old_index = 0; old_index < 3; ++old_index) {
    std::vector<Rows> blocks = make_structured_blocks();
    std::vector<BuiltPart> parts = {build_block(blocks[0]), build_block(blocks[1])};
    const auto offset = static_cast<ptrdiff_t>(old_index);
    const std::vector<Rows> old_blocks = make_stored_blocks();
    blocks.insert(blocks.begin() + offset, {old_blocks[0], old_blocks[1], make_wide_block(), old_blocks[1]});
    parts.insert(parts.begin() + offset, {{{}, decode_base64(kVersionOnePart)},
                                          {{}, decode_base64(kVersionOneMergedWidePart)},
                                          {{}, decode_base64(kVersionOneInsertedPart)}});
    EXPECT_TRUE(OpenPart(merge_in_memory(parts).bytes).read_all_rows() == compute_expected_rows(blocks)) << old_index;
  }
}

TEST(StoredFormat, ColumnsOfVersionOneAreReadable) {
  SeededRandom random(1);
  for (const std::string_view text :
       {kVersionOnePart, kVersionOneInsertedPart, kVersionOneWidePart, kVersionOneMergedWidePart}) {
    OpenPart part(decode_base64(text));
    part.visit_granules({}, [&](const GranuleMatch& match) {
      const Rows rows = part.read_granule_rows(*match.granule);
      check_field_columns(part.granule_reader, rows, random);
      check_message_columns(part.granule_reader, rows, random);
    });
  }
}

TEST(StoredFormat, InsertedPartOfVersionTwoIsReadable) {
  OpenPart part(decode_base64(kVersionTwoInsertedPart));
  EXPECT_TRUE(part.read_all_rows() ==
              compute_expected_rows(std::span<const Rows>(make_structured_blocks()).subspan(1)));
}

TEST(StoredFormat, VersionTwoIsReadable) {
  OpenPart part(decode_base64(kVersionTwoPart));
  EXPECT_TRUE(part.read_all_rows() == compute_expected_rows(make_structured_blocks()));
  const auto count_granules = [&](std::string_view text, const std::vector<RequiredField>& fields) {
    return part.reader.find_granules({.id_tokens = find_id_tokens(text), .required_fields = fields}).size();
  };
  // Only the late row has the second time segment, and its value is too rare to be indexed.
  EXPECT_EQ(count_granules("", {}), 2);
  EXPECT_EQ(count_granules("9e3779b97f4a7c15", {{compute_name_code("host"), "host-2"}}), 1);
  EXPECT_EQ(count_granules("9e3779b97f4a7c15", {{compute_name_code("host"), "host-3"}}), 0);
  EXPECT_EQ(count_granules("9e3779b97f4a7c16", {}), 0);
  EXPECT_EQ(count_granules("", {{compute_name_code("trace_id")}}), 1);

  SeededRandom random(1);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    const Rows rows = part.read_granule_rows(*match.granule);
    EXPECT_EQ(match.granule->location->has_message_table(), rows.size() > 1);
    check_field_columns(part.granule_reader, rows, random);
    check_message_columns(part.granule_reader, rows, random);
  });
}

TEST(StoredFormat, RareKeysAndIdListsAreReadable) {
  OpenPart part(decode_base64(kRareKeyPart));
  EXPECT_TRUE(part.read_all_rows() == make_rare_key_rows());
  const auto count_granules = [&](std::string_view text, const std::vector<RequiredField>& fields) {
    return part.reader.find_granules({.id_tokens = find_id_tokens(text), .required_fields = fields}).size();
  };
  EXPECT_EQ(count_granules("", {{compute_name_code("host"), "host-0"}}), 4);
  EXPECT_EQ(count_granules("", {{compute_name_code("host"), "host-2"}}), 1);
  EXPECT_EQ(count_granules("build_1742", {{compute_name_code("attribute_60")}}), 1);
  EXPECT_EQ(count_granules("build_1743", {}), 0);
  SeededRandom random(1);
  part.visit_granules({.service = "d"}, [&](const GranuleMatch& match) {
    check_field_columns(part.granule_reader, part.read_granule_rows(*match.granule), random);
  });
}

}  // namespace
}  // namespace wintrail::part_model

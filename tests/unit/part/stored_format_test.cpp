// Parts on disk outlive the program that wrote them. These must stay readable; never regenerate them.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "part/file/index_page.h"
#include "part/service_key.h"
#include "support/part_model.h"
#include "support/string_file.h"
#include "unit/part/column_checks.h"

namespace wintrail::part_model {
namespace {

// The merge of the two blocks of make_stored_blocks, with insert times 5 and 6 and one batch each.
constexpr std::string_view kVersionOnePart =
    "AyEBGQcHd3ZWVFRDM1NlZgWlGukKlsQ0tp54S8PitbxeAC5RF9HL/I3IrdLN3O3mDfEt+0PFY8+D2aPjw+3j9wbBFsYmyzbQRtVW2mbfduSG6Zbu"
    "6/3xdXD4I+LUydMNTY3NWYLCAkODwzuM1K1j187dE6RAkyhVsnQJUyZFnDp5+gGGGGSYqgYbbsAhBx124MqHBwABBAwgUNgBBAkULGDQwDEIESRM"
    "oFDBwmUZNGzg0MHDL0CJMgoppZhyCipJrcJKK668AkssUtFSiy234JKLLlv14ssngAISaCDCGXQQQgkptBBDjXsIoogkmoiiiiyHUUYabcRRRx59"
    "LiSRRiKpJJNOQp1KK7HUkksvwRS7mWiqyaabcMpJdzz15NMvgAQiyDArxJBDEElEkUWYmSOPQBKJJJNQUs0uwSQTTTbhpBNvBkooooxCSimmnLNU"
    "VFmFlVZceQWeyTILLbXYcgsu+WwXXnrx5TeABUywIljBDHYwhCVMYYtVwxz2MIhFTGITo6wsdjGMZUxjG+NYZ/UxkIVMZCMjWclMK5SlTGUrY1nL"
    "XPZaxUxmM6NZzWx2M9xKZzvjWQ+BB/4MphMAAMwLSum51wA2AAH+/////////3//////9////7//////+////9///////f///+//////Gev/Gmvb"
    "YgcAIgISCACNAgB6oXdJBIm+cQIUBA42AHRpbWVvdXQgb2YgcmVxdWVzdCD9IGluIHdvcmtlcl/+AYFvZmZzZXQg/iB0b29rIP4gbXMCAGAHHgDS"
    "AQE+8wEKCWF0IFdvcmtlci5ydW4oCwB/amF2YToxKR4ACR8yHgAKHzMeAAofNB4ACh81HgAKHzYeAAdQdmE6MCkBACEHAxcC7gKDqqqqqqqqqlIB"
    "AABAAAAACAAAAAIAAEAAAAAQAAAAAgAAgAAAABAAAAAAAAAAd8kBmwIAIgQkBgBN0xgAAAADiMYa0VgjGmtEGmtEY41orBGNrBGNNaKxRjTWRjTW"
    "iMYa0VgjNnBArsEF+YcKEABQAOlzl5v3pMdRyQqmhjthMVtWYguehpnvW8JRjpEVnhhVP1DxlLOTMF+bT2WXQohoWQg+2JrQjZBTdC1MjX9yuF3g"
    "HM+ADnfgV10bM4OcbBlRAQDXCAkAQIIAAgYQKGDgAAIBZRQhARsBAAAAAgYAcwYAcAcAB6AGJ3rgwIEDBw4cOHDgDY6BAwcOHDhw4MCBAwcOHDhw"
    "4MCBAwee1IED7wsBuHCACIiIREAERMCBQAREQIToSh4QAREQI4iACIggRkAEREAUIQIiIAIHAiIgAiIRERABERABERABEZcDpASmBQALIQIeM0RU"
    "VVVFVlZWVWYAAGVm7g3t8bxWZe8xfxYS8QXN8bxWZe8xfxYS0RzPu9OegXznXI1AvsWX3sB9szFnIAeSgo9tfzFW4I37XrFKuLRhT0rRnU5RiOLx"
    "Zj+nwh/2Mip4/3mC4MYyQvAjd2TtJPj0JWua4GPn2LCIwdVDjfyei0sHEsnetGcg3zlVI5C+9AZum405AzfiQFLwse0vxgrc94pVwpX9elKKjm10"
    "hkIUTze7ORWHvYwK3H+eIPitG8sIwX/ckbWTYMWaJvjWKTQs4uvGVg818nMurhxIJHvTjoF85VSNQL7El97AXbMxZyC6A4AHqApHGluOYOyuOQIC"
    "AAMoBQBzcGFu/wABAgICAgIGAGhvc3RpZAABAgACDAIBAQEDAAABAgEAIQcHJVE1BoMFBwAAAIBzbm5yc5Obm9zc5OYmt/OSl5e8vOTlJS8veXk5"
    "liXLkmXJsmRZsnzJsmRZsixZlixLd1myLFmWLEuWJcueLEuWJcuSZcmy5MuSZckClwHIAuIDAQAClAIBAgBexEB9bWfLawcSAlYFQwARBHBBGDky"
    "kUhYWXiDWQCEByI2eXcERoFhBUh2OZUGN4gmGGQHSUdBRzFFk4eUFRAyQ4AoUkEykVJVAmeSYAMWNAQ5zceCiTM99EgAAgQJAAADBgASAGhvc3Qt"
    "MGhvc3QtMWhvc3QtMgAAAJq0aeoUZH68SAAIAgIEAAjIAzIR9wHoA5wBUigAp4kB6AcAAAAAAAAAAAACBWVycm9yBGluZm8CA2FwaQCZhwYCAAEB"
    "IwJkYgGAmwYCAAcBlQIHRbgvej6QYBvGiEwAFQAA4H4bIHkd59bQQb6I40KQg4wHCjq3T13Zy46MkYm3BSCDEUFrEtE+H2vLgU/s7lohKlu0nT2j"
    "h0HbsCB1LnkPgtsX5G80Q0H5dtEPVLYABQAAAAAAAAABBQAAAAAAAAAAAAAAAQYAAAAAAAAAAQYAAAAAAAAAAAAAAGS/pjLOZEIoAgVlcnJvcgIA"
    "AQIHBGluZm8BArgC0Ibbx1mDfs8BPgAAAAIMAQEVAAAAAwAAAIAMUgABA2FwaQJkYgDQ/4VhAQYAAAABANIMAVUBCQAAAAMAAACnDTQBDAMAAADb"
    "DR0B3PYThkOBovzGZCN0x43nCEsAAABXVFBU";

// The second of those blocks, as build_part wrote it.
constexpr std::string_view kVersionOneInsertedPart =
    "wQINdMpi4S4txs88G5ATd4TPBCJDtcggXSXUlJ+UFAAcBQOAABQAA3AAEEACrAUMoAE4gAcAASKABDwGFcACXAAMkAE0wAbMBh7gA4CAECACRgAJ"
    "XAcnAAWkABWwAlhAC+wHMCAGyIAZQANqgA18CDlAB+wAHtADfMAPDAlCYAgQgSJgBI4AEpwJS4AJNAEn8ASgQBQsClSgCliBK4AFsoAWvApdwAt8"
    "ATAQBsTAGEwLZuAMoIE0oAbWABvcC28ADsQBOTAH6EAdbAx4IA/ogT3AB/qAH/wMgUAQDAJCUAgMwSGMDYpgETCCRuAIHgEkHA6TgBJUAktwCTBB"
    "JqwOnKATeAIAACLav9K12SLcACIEEgUARggBAHBX7OgLOBJtAACWFPj+gFOKHwIUBOA2AG9mZnNldCD+IHRvb2sg/iBtcwIAdGltZW91dCBvZiBy"
    "ZXF1ZXN0IP0gaW4gd29ya2VyX/4BgTAHHgDSAQE+8wEKCWF0IFdvcmtlci5ydW4oCwB/amF2YTo1KR4ACR82HgAKHzAeAAofMR4ACh8yHgAKHzMe"
    "AAdQdmE6NCkAACIFAwUK4IwBAQAAIgI2BoAIGAAAAAOIxhrRWCMaa0Qaa0RjjWisEY0IqthNaZrAKAUQACgAyQqmhjthMVsIPtia0I2QU3QtTI1/"
    "crhd4BzPgA534FddGzODnGwZUQALDaDqBeirBEC1GoDrGgAIbACIsQDAyzqARbMCcO0BKLcMQOIKgJ87ANguAMg8AMBWzJ8FAIIvQBMmAHZiqR6A"
    "qloAtOoB+CoCgKwAgLQKANzKGpgrBACvVgDBcgAOiwBgLAAgsgIAy0IGNisAAC0UoLQOgNcaAGgLAMitAMC3rIDh8gaQiwRoLgNAuhgA7gIAwisA"
    "MBTrdQ3AVwhQXwSAfjEA/yUAJFgA4GA5wIQ9AxjWAXSYACBiC8CJCQAsNgDY2AqwY8gAkGUARQYAKJkC8GQCAJUNAFkGAIxZF4BmFkCbeQBylgDc"
    "WQDAZwNAoAEAlgLSJIBK6wA0DQH4tACA1AaAVAMAXA0AmLUnoNc2AGE7AI4NAGA2ASDaAABrswq2DQkAtwVA3QyAdwMA6E0AyDcAwN+OgoELAhAO"
    "AWi4C+DiDgCOEwBCDgAwFSuXA8AcAVBzFoDOEQBEJwAkHQDgdCvB1MkAWAcAdB0FIHYEwNkZAHEHANhdR7B3KwDg9QCFJwEo3gDweAYA5QUAnucQ"
    "jB4JgHo5QOtBALInANyeAcB7AUDwBQDL1wFAnw1QfQ6A9gUA31cAkF8AkH4BgPvJA/gnA/RfAyCAAMABFgAMGABEYABggeTABj4AJbgAqOAD8IIE"
    "AA0CADkYAPhgNTCECAASrgBS6ABcIQHAhQBAGAYAIRJwS2fKcSMCAgADKAUAc3Bhbv8AAQICAgICBgBob3N0aWQAAQIAAgwCAQECAwAAAQQAAAMA"
    "AAAAAACIIkSIIkSIIkSIIkSIMkSIIkSIIkSIIkSIIkSIIkSgIkSIIkSIIkSIIkSIIkSIokaIIkSIIgQAAAEcADbpUMfg7/o0AxIBAxwAFHQUUzR5"
    "SFkBITMEiCIVJBMpVSVwJgk2YEFDkOFZYUY7yZxaBgcAKgCGaG9zdC0whmhvc3QtMYZob3N0LTKGaG9zdC0yhmhvc3QtMYZob3N0LTBQ9vVwl2F7"
    "BkUACAICAwAIjgISCrQBuAR2KjcA1kfoBwAAoIYBAAAAAAIEaW5mbwVlcnJvcgIDYXBphAWVugQBABICZGIAgdMEAgCKAQEEtnpMecHAkx8NxohM"
    "ABYAAMCPDgIfEcYDBTq3z29AvAUguUkTRbMFn9j10BBtZ083JAzKzJqDRy7ePgAGAAAAAAAAAAEGAAAAAAAAAAAAAACFtYuj4z4GuQIFZXJyb3IB"
    "AgQEaW5mbwECnAEqsY1vF/X/vgFBAAAAAQwBARgAAAADAAAA7QlPAAEDYXBpAmRigIC1GND/hWEBBgAAAAEAvAoBMgEJAAAAAwAAAO4KHgAMAwAA"
    "AIwLGwE9NqZ3/pkKJXNA0OGOcK8sTgAAAFdUUFQ=";

// The block of make_wide_block, whose records are stored with references; and its merge, which has numeric columns.
constexpr std::string_view kVersionOneWidePart =
    "AQAAAOIXLDvZmh8tAADzFdKymYo4xQAABRTSspmKOMUBBwAHAGV2ZW50AAAAAAAAJa8TZZSczUAAAAAAH1gGu7Fgr74FAQAAAAAAAAUCAgACDABr"
    "MGsxazJrM2xvbmcAA4hGAAABKQApAAADiIZoiIZoiIZoiIZoiIZoBAABBSCIQYo5KKnFmnswykmrvRgAAAACBJdJLpZe/WQAAADuadUfHMxAHRro"
    "AQeAAOAICAACgEBAEBAEBAFBQBAQBAQBAdAIAACELTAuNYV2YWx1ZQAGAAgADwAMAA4AEAAXABQAFgAYAB8AHAAeACAAJwAkACYAKAAvACwALgAw"
    "ADcANAA2ADgAPwA8AD4AQABHAEQARgBIAE8ATABOAFCBMIQtMS41AFkAWwBdAAsAYQBjAGUAEwBpAGsAbQAbAHEAcwB1ACMAeQB7AH0AKwCBAIMA"
    "hQAzAIkAiwCNADsAkQCTAJUAQwCZAJsAnQBLAKEAowClgngxhC0yLjUArwCxALMACwC3ALkAuwATAL8AwQDDABsAxwDJAMsAIwDPANEA0wArANcA"
    "2QDbADMA3wDhAOMAOwDnAOkA6wBDAO8A8QDzAEsA9wD5APuBMoQtMy41AQQBBgEIAAsBDAEOARAAEwEUARYBGAAbARwBHgEgACMBJAEmASgAKwEs"
    "AS4BMAAzATQBNgE4ADsBPAE+AUAAQwFEAUYBSABLAUwBTgFQx4F4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4"
    "eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4M4QtNC41AaABogGkAAsBqAGqAawAEwGwAbIBtAAbAbgBugG8ACMBwAHCAcQAKwHIAcoBzAAzAdAB0gHU"
    "ADsB2AHaAdwAQwHgAeIB5ABLAegB6gHsgTSELTUuNQH1AfcB+QALAf0B/wIBABMCBQIHAgkAGwINAg8CEQAjAhUCFwIZACsCHQIfAiEAMwIlAicC"
    "KQA7Ai0CLwIxAEMCNQI3AjkASwI9Aj8CQYJ4NYQtNi41AksCTQJPAAsCUwJVAlcAEwJbAl0CXwAbAmMCZQJnACMCawJtAm8AKwJzAnUCdwAzAnsC"
    "fQJ/ADsCgwKFAocAQwKLAo0CjwBLApMClQKXgTYCoAKdAp8CoQKoAqUCpwKpArACrQKvArECuAK1ArcCuQLAAr0CvwLBAsgCxQLHAskC0ALNAs8C"
    "0QLYAtUC1wLZAuAC3QLfAuEC6ALlAucC6YJ4NwKaAvAC8gL0AqIC+AL6AvwCqgMAAwIDBAKyAwgDCgMMAroDEAMSAxQCwgMYAxoDHALKAyADIgMk"
    "AtIDKAMqAywC2gMwAzIDNALiAzgDOgM8gTgClgNCA0QDRgKeA0oDTANOAqYDUgNUA1YCrgNaA1wDXgK2A2IDZANmAr4DagNsA24CxgNyA3QDdgLO"
    "A3oDfAN+AtYDggOEA4YC3gOKA4wDjoJ4OQKUA5UDlwOZApwDnQOfA6ECpAOlA6cDqQKsA60DrwOxArQDtQO3A7kCvAO9A78DwQLEA8UDxwPJAswD"
    "zQPPA9EC1APVA9cD2QLcA90D3wPhgjEwAksD6APqA+wCUwPwA/ID9AJbA/gD+gP8AmMEAAQCBAQCawQIBAoEDAJzBBAEEgQUAnsEGAQaBBwCgwQg"
    "BCIEJAKLBCgEKgQsApMEMAQyBDSDeDExAkoEPAQ+BEACUgREBEYESAJaBEwETgRQAmIEVARWBFgCagRcBF4EYAJyBGQEZgRoAnoEbARuBHACggR0"
    "BHYEeAKKBHwEfgSAApIEhASGBIiCMTICRwSPBJEEkwJPBJcEmQSbAlcEnwShBKMCXwSnBKkEqwJnBK8EsQSzAm8EtwS5BLsCdwS/BMEEwwJ/BMcE"
    "yQTLAocEzwTRBNMCjwTXBNkE24N4MTME5gTjBOUE5wTuBOsE7QTvBPYE8wT1BPcE/gT7BP0E/wUGBQMFBQUHBQ4FCwUNBQ8FFgUTBRUFFwUeBRsF"
    "HQUfBSYFIwUlBScFLgUrBS0FL4IxNATgBTYFOAU6BOgFPgVABUIE8AVGBUgFSgT4BU4FUAVSBQAFVgVYBVoFCAVeBWAFYgUQBWYFaAVqBRgFbgVw"
    "BXIFIAV2BXgFegUoBX4FgAWCg3gxNQTeBYoFjAWOBOYFkgWUBZYE7gWaBZwFngT2BaIFpAWmBP4FqgWsBa4FBgWyBbQFtgUOBboFvAW+BRYFwgXE"
    "BcYFHgXKBcwFzgUmBdIF1AXWgjE2BNwF3QXfBeEE5AXlBecF6QTsBe0F7wXxBPQF9QX3BfkE/AX9Bf8GAQUEBgUGBwYJBQwGDQYPBhEFFAYVBhcG"
    "GQUcBh0GHwYhBSQGJQYnBimDeDE3BJQGMQYzBjUEnAY5BjsGPQSkBkEGQwZFBKwGSQZLBk0EtAZRBlMGVQS8BlkGWwZdBMQGYQZjBmUEzAZpBmsG"
    "bQTUBnEGcwZ1BNwGeQZ7Bn2CMTgEkgaEBoYGiASaBowGjgaQBKIGlAaWBpgEqgacBp4GoASyBqQGpgaoBLoGrAauBrAEwga0BrYGuATKBrwGvgbA"
    "BNIGxAbGBsgE2gbMBs4G0IN4MTkEkAbYBtoG3ASYBuAG4gbkBKAG6AbqBuwEqAbwBvIG9ASwBvgG+gb8BLgHAAcCBwQEwAcIBwoHDATIBxAHEgcU"
    "BNAHGAcaBxwE2AcgByIHJIIyMAcuBysHLQcvBzYHMwc1BzcHPgc7Bz0HPwdGB0MHRQdHB04HSwdNB08HVgdTB1UHVwdeB1sHXQdfB2YHYwdlB2cH"
    "bgdrB20Hbwd2B3MHdQd3g3gyMQcpB38HgQeDBzEHhweJB4sHOQePB5EHkwdBB5cHmQebB0kHnwehB6MHUQenB6kHqwdZB68HsQezB2EHtwe5B7sH"
    "aQe/B8EHwwdxB8cHyQfLgjIyByYH0gfUB9YHLgfaB9wH3gc2B+IH5AfmBz4H6gfsB+4HRgfyB/QH9gdOB/oH/Af+B1YIAggECAYHXggKCAwIDgdm"
    "CBIIFAgWB24IGggcCB6DeDIzByUIJggoCCoHLQguCDAIMgc1CDYIOAg6Bz0IPghACEIHRQhGCEgISgdNCE4IUAhSB1UIVghYCFoHXQheCGAIYgdl"
    "CGYIaAhqB20IbghwCHKCMjQG3Ah5CHsIfQbkCIEIgwiFBuwIiQiLCI0G9AiRCJMIlQb8CJkImwidBwQIoQijCKUHDAipCKsIrQcUCLEIswi1BxwI"
    "uQi7CL0HJAjBCMMIxYN4MjUhBGw+PiE0ICwACAEBAQAIDAoKGAxXC/cRAONIAQAAAAAAAAAAAAEEaW5mbwEDYXBpABkBABopv0UDwuq/KAHMk6kG"
    "AABJkqh4J82B9gAAAAAAAAAAAAEAAAAAAAAAAAAAAABpSgqP6dsTcwEEaW5mbwIAAQIZTQxRZf7ocsMBPAAAAAEAAQETAAAAAwAAAJ0TNgABA2Fw"
    "aQNhcGkAMgEGAAAAAQDTEwEPAQkAAAADAAAA4hMeAAADAAAAgBQTAct59chfi1Nr6kD6rZepHfZJAAAAV1RQVA==";
constexpr std::string_view kVersionOneMergedWidePart =
    "AQAAAOIXLDvZmh8tAADzFdKymYo4xQAABRTSspmKOMUBBwAHAGV2ZW50AAAAAQEAVi6E8mfRoEQAAAAAH1gGu7Fgr74FAQAAAAAAAAUCAgACDABr"
    "MGsxazJrM2xvbmcAA4hGAAABKQApAAADiIZoiIZoiIZoiIZoiIZoBAEAAAEBAAEFAKRlHn1gqF8wAAAAHGnVHxzMQB0AA0iSJAmSJEmCJEmSIEmS"
    "JEiSJAmSJEmCJEmS/P///7Zt23bbtm1LkiRJbtu2bZIkSVKSJEny////27Zt223bti1JkiS5bdu2SZIkSUmSJMn///9v27Ztt23btiRJkuS2bdsG"
    "AAH+/////////////////////////////////////////w8AAf7/////////////////////////////////////////DwAB/v//////////////"
    "//////////////////////////8PAAAAAgIAHQEHBAIBEAAYAQFAABAICAKCgCAgCAgCgoAgIACLAQFFVnZhbHVlBQBfMHgxMngBADLwIzM0eDU2"
    "eDc4eDkxMHgxMTEyeDEzMTR4MTUxNngxNzE4eDE5MjB4MjEyMngyMzI0eDI1AAAABwQADgBSo2KjcqOCo5KjoqOyo7W8nZ0ZIOzjLAAIAQEBAAgM"
    "CgoYDEkL1wIA40gBAAAAAAAAAAAAAQRpbmZvAQNhcGkAGQEAGhOxe5dJUYLVAcyTqQYAAPubqHgnzYH2AAAAAAAAAAAAAQAAAAAAAAAAAAAAALtD"
    "Co/p2xNzAQRpbmZvAgABAhmbBVFl/uhywwE8AAAAAQABARMAAAADAAAA7wM2AAEDYXBpA2FwaQAyAQYAAAABAKUEAQ8BCQAAAAMAAAC0BB4AAAMA"
    "AADSBBMBcP2jPRTife7qQPqtl6kd9kkAAABXVFBU";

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

SharedBytes decode_base64(std::string_view text) {
  std::string decoded;
  EXPECT_TRUE(absl::Base64Unescape({text.data(), text.size()}, &decoded));
  return SharedBytes(decoded);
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
  EXPECT_EQ(merged.summary.format_version, 2);
  OpenPart part(merged.bytes);
  EXPECT_TRUE(part.read_all_rows() == compute_expected_rows(make_stored_blocks()));
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("9e3779b97f4a7c15 worker_0032")}).size(), 1);
  const RequiredField absent_field{compute_name_code("host"), "host-3"};
  EXPECT_TRUE(part.reader.find_granules({.required_fields = {&absent_field, 1}}).empty());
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

}  // namespace
}  // namespace wintrail::part_model
